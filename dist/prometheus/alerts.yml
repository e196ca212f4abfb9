# Only the leader reports on the cluster, so each rule takes the maximum over the coordinators.
groups:
  - name: daybreak
    rules:
      - alert: DaybreakHasNoLeader
        expr: max by (job) (daybreak_leader) == 0 or absent(daybreak_leader)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No coordinator leads, so no job starts or finishes.
          description: Start the coordinators that are down, and check that they reach the store.
      - alert: DaybreakCoordinatorIsDown
        expr: max by (job) (daybreak_coordinators{state="down"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} coordinators do not answer the leader."
          description: "`daybreak nodes` names them. Restart them, on an empty disk if need be."
      - alert: DaybreakJobsWillBeLate
        expr: max by (job) (daybreak_jobs_late) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} jobs are forecast to miss their deadlines."
          description: Add workers, or cancel jobs that can wait.
      - alert: DaybreakJobsHaveNoWorkers
        expr: max by (job) (daybreak_slots) == 0 and sum by (job) (daybreak_jobs) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Jobs are waiting, and no worker is up.
          description: Start workers. Their logs say why, if they cannot join.
      - alert: DaybreakJobsFailed
        expr: max by (job) (daybreak_jobs_recently_ended{state="failed"}) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} jobs failed in the last hour."
          description: "`daybreak jobs` gives each one's reason."
      - alert: DaybreakCommitIsStuck
        expr: max by (job) (daybreak_jobs{state="committing"}) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: A job has been unable to publish its output for 15 minutes.
          description: "`daybreak status` gives the store's answer. The job keeps trying."
      - alert: DaybreakRedoesMuchWork
        expr: >-
          sum by (job) (rate(daybreak_slot_seconds_total{use="recomputed"}[15m]))
          > 0.2 * max by (job) (daybreak_slots)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Over a fifth of the pool is making lost runs again.
          description: Workers are being lost or benched. The pool's events say which, and why.
      - alert: DaybreakLeaderIsBusy
        expr: max by (job) (rate(daybreak_leader_busy_seconds_total[5m])) > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The leader's loop is over 80% busy.
          description: It is about to hold the pool back. Give the coordinators faster cores.
