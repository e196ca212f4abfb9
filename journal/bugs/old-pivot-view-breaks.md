# Two `PIVOT` views of 0.4.0 broke in the upgrade

- **Harm:** a wrong answer, and an unjust failure
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** none
- **Open:** seen in one run of 653 views, and not traced

## How it showed

One that aggregates a struct's field fails, and says that its tables have changed. One with a lambda gives rows that are neither release's answer.
