# A previous agent's `revert_sequence` confirmed a rollback

**Found by** a model reviewer, from the code.

**Symptom.** A control process that was loading a recalled model during a restart of the agent confirmed the recall before its first
assignment.

**Cause.** Each agent counted from 0.

**Fix.** An agent whose predecessor left a control process attached counts from its boot clock.

**Test.** `SocketControlProcessTest.revertSequenceOfThePreviousAgentConfirmsNothing`.
