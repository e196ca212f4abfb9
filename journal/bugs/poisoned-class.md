# A worker that was once out of descriptors failed every local read

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `PassingFaultsTest.aWorkerThatHadNoDescriptorForItsFirstLocalFileReadsItLater`, `MachineFaultTest.aClassThatStaysBrokenStopsTheWorker`

## How it showed
Every job on a local file failed with `NoClassDefFoundError`.

## Cause
The C library was linked at its first use, and a class whose initialiser fails stays broken.

## Fix
Nodes link it as they start. A worker whose task meets any other class that does not load exits with 1, to be started again. That
still counts as one crash for the task, or a job that always broke a class would stop every worker without end.
