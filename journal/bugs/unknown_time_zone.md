# A time zone halted controllers with an older JDK

**Found by** a model tester of the public part.

**Symptom.** A spec named a zone that only the leader's JDK knew. Both followers exited with code 70.

**Cause.** Every replica parsed the saved zone with its own zone database, outside the gate's exception handling.

**Fix.** `FreezeWindow` keeps the zone as text, and only a start validates it. With an unknown zone, a window is active whenever it is at any UTC offset, and the controller warns.

**Test.** `FreezeWindowTest.storedWindowWithUnknownZoneIsActiveAtEveryOffset`.

**Cost.** Under a leader that lacks the zone, a daily window never ends. The controller, not the CLI, refuses a mistyped zone.
