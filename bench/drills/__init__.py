"""Nights of minutes, with faults that follow a timetable which every machine is given."""
