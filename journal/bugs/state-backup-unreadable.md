# A state that was restored from plain files could not be read

- **Harm:** pool down
- **Found by:** an independent tester (a model), operating
- **Test:** `WitnessTest.aBucketsWitnessThatWasCopiedToFilesIsReadWithoutWhatLosersOffered`

## How it showed
After a copy to a disk and back, every coordinator stopped with "format -1 ... Run the newer version".

## Cause
In a bucket a testimony's number is an empty object, whose metadata names its content. Without metadata it was read as the
content.

## Fix
The content is found by its number. Races leave several for one number, as at every first start, so the next testimony decides
among them. Only if the very last number has contents of several generations is the state refused, with a message that names the
metadata.
