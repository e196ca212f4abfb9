# Calls that waited filled a coordinator with their messages

- **Harm:** pool down
- **Found by:** an independent tester (a model), testing the operator's tools
- **Test:** `StatementRunTest.aCallThatWouldWaitIsChargedForItsWholeMessage`, `ConnectionsTest.aClosedStatementIsNotKept`

## How it showed

Small statements with 2 MB of settings each ran a heap of 512 MiB out after 79 connections.

## Cause

A message gave up its room as its call began, and the session counted only the statement's text.

## Fix

A message of over 1 KiB counts three times its size against its team's sessions until its call returns, whichever field is large. Without room the call is refused.
With that alone the heap still ran out, after 117 connections: each also kept its last statement once that was closed, and so no longer counted. It now keeps only the name of its dbt node.
