# A restore without metadata listed a whole folder for each testimony

- **Harm:** pool down
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `WitnessTest.theContentsOfACopyAreListedOnceForAllItsTestimonies`

## How it showed

A small pool on a loaded machine took 55 to 75 s to start from a bucket's backup that had lost its metadata.

## Cause

Each claim that named no content listed `testimonies/`. With 200,000 jobs of history, up to 25,000 testimonies follow a checkpoint: by calculation, 625,000 pages of listings.

## Fix

A generation's base is built from one listing, which is made when the first such claim is met. The copy brought every content that such a claim stands for, so a later listing would add no winner.
