# Key filters that drop nothing

## The problem

A week's shipments are a fifth of all, so the estimator expects their keys to drop four fifths of the week's scans. They drop 0.5%, since those scans are of those shipments.
Facts and dimensions that are both selected by time are common. A scan soon rests such a filter, so on one machine it costs under 1%.

Between machines it has by then been copied to every worker. In the recorded private night of 48 workers (`private-stages.json.gz`), scans of a week fetched 0.3 to 1.3 GB each from peers,
and scans in all about a tenth of the night's 123 GB. Pools of hundreds already go without these filters, since one holder could not serve them.

## The options

| Option | Verdict |
|---|---|
| Better estimates | Footers say nothing of which keys two tables share |
| Tasks fetch a part of the filter, and the rest if it pays | Not built. A task's inputs are fetched before it starts, so that waiting holds no slot |
| A sketch of the least hashes in every summary | Not built. Every stage would pay for it, and the scan's side would still need a stage |
| **One task joins four pieces of the table to a few buckets of the stored side** (`KeyFilterTrial`) | Kept |

The trial is an ordinary logged stage, whose one row is read from its summary's bounds. It takes the place of the filter's stage if the filter is useless, and comes before it otherwise.
It runs only where the filter's bytes would cost three times as much, and a doubtful trial makes the filter.

## What it gains by itself

Three jobs on a week at scale 0.6 ran in one process, cut for 20 workers, with trials forced on and forced off. A filter's copies are its size times the workers.

| For each job | Without a trial | With one |
|---|--:|--:|
| Copies of the filter, MB | 21 | 0 |
| From the files, MB | 109 to 144 | 126 to 161 |
| Core-seconds | 1.0 to 1.5 | 1.1 to 1.5 |

So at that size it gains nothing, and the rule rightly makes no trial. Its cost stays the same as tables and pools grow.

Five rounds of the private night on 20 real workers had 60 trials. They took 4.8 core-seconds and 1.1 GB from the store, and 55 were followed by no filter.
The other five filters had 4 MB each. At that size the 55 would have sent 4.4 GB, beside the night's 187.
