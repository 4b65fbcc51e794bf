/*
 * One robot, a leader that has saved an advance, and its successor. Either leader can save the rollback. Raft is assumed
 * correct. Messages are delayed without bound, duplicated or lost. Time is discrete, and the robot's clock can lose one
 * tick per deadline.
 *
 * Properties:
 *   - The robot never activates the candidate after the successor has saved the rollback.
 *   - After a rollback by the same leader, it activates the candidate only within the grant's lifetime.
 *   - A robot that has received the rollback never returns to the advance.
 *   - The candidate stops within one lease of the rollback, even if no message arrives.
 *
 * Each WITHOUT_* macro removes one rule.
 */
#define GRANT_TTL 3
#define LEASE 6
#define CLOCK_ERROR 1
#define NONCE_COUNT 3

#if defined(WITHOUT_TAKEOVER_WAIT)
#define TAKEOVER_WAIT 0
#elif defined(WITHOUT_CLOCK_MARGIN)
#define TAKEOVER_WAIT GRANT_TTL
#else
#define TAKEOVER_WAIT (GRANT_TTL + CLOCK_ERROR)
#endif

/* The stamps of the two decisions. */
#define ADVANCE 1
#define ROLLBACK 2

#define MAX_AGE (LEASE + CLOCK_ERROR)
#define INCREMENT_IF(condition, age) age = ((condition) && age < MAX_AGE -> age + 1 : age)

/* The progress of a nonce at the old leader, which refuses the nonces that arrive after its own rollback. */
mtype = { UNUSED, SENT, RECEIVED, CONFIRMED, GRANTED };

mtype nonce_state[NONCE_COUNT] = UNUSED;
byte nonce_age[NONCE_COUNT]; /* true time since the robot sent the nonce */
bool is_successor_elected;
byte election_age;
bool is_saved_by_old_leader;
bool is_saved_by_successor;
byte rollback_age;
byte robot_stamp;
bool has_seen_rollback;
bool is_candidate_running;
byte lease_nonce;

#ifndef WITHOUT_LEASE
#define IS_LEASE_EXPIRED (is_candidate_running && nonce_age[lease_nonce] >= LEASE + CLOCK_ERROR)
#else
#define IS_LEASE_EXPIRED false
#endif

inline revert_model() {
    is_candidate_running = false;
    lease_nonce = 0
}

inline advance_time() {
    for (nonce : 0 .. NONCE_COUNT - 1) {
        INCREMENT_IF(nonce_state[nonce] != UNUSED, nonce_age[nonce])
    }
    INCREMENT_IF(is_successor_elected && election_age < TAKEOVER_WAIT, election_age);
    INCREMENT_IF(is_saved_by_old_leader || is_saved_by_successor, rollback_age);
    if
    :: IS_LEASE_EXPIRED -> revert_model()
    :: else
    fi;
    assert(!is_candidate_running || rollback_age < LEASE + CLOCK_ERROR)
}

inline receive_directive(stamp) {
#ifndef WITHOUT_STAMP_CHECK
    robot_stamp = (stamp > robot_stamp -> stamp : robot_stamp);
#else
    robot_stamp = stamp;
#endif
    if
    :: robot_stamp == ROLLBACK -> has_seen_rollback = true; revert_model()
    :: else -> assert(!has_seen_rollback)
    fi
}

/* A majority acknowledges the old leader only before the successor's election. */
inline confirm_leadership() {
#if defined(WITHOUT_CONFIRMATION)
    nonce_state[nonce] == RECEIVED ->
#elif defined(WITHOUT_FRESH_CONFIRMATION)
    nonce_state[nonce] == RECEIVED && (!is_successor_elected || nonce_state[0] == CONFIRMED) ->
#else
    nonce_state[nonce] == RECEIVED && !is_successor_elected ->
#endif
    nonce_state[nonce] = CONFIRMED
}

inline activate_candidate() {
    nonce_state[nonce] == GRANTED && robot_stamp == ADVANCE && !is_candidate_running &&
#ifndef WITHOUT_GRANT_EXPIRY
    nonce_age[nonce] < GRANT_TTL + CLOCK_ERROR ->
#else
    nonce_age[nonce] < LEASE + CLOCK_ERROR ->
#endif
    assert(!is_saved_by_successor);
    assert(rollback_age < GRANT_TTL + CLOCK_ERROR);
    is_candidate_running = true;
    lease_nonce = nonce
}

active proctype rollout() {
    byte nonce;
    do
    :: atomic {
        select (nonce : 0 .. NONCE_COUNT - 1);
        if
        :: advance_time()
        :: is_successor_elected = true
        :: !is_successor_elected -> is_saved_by_old_leader = true
        :: is_successor_elected && election_age >= TAKEOVER_WAIT -> is_saved_by_successor = true
        :: receive_directive(ADVANCE)
        :: is_saved_by_old_leader || is_saved_by_successor -> receive_directive(ROLLBACK)
        :: nonce_state[nonce] == UNUSED && robot_stamp == ADVANCE -> nonce_state[nonce] = SENT
        :: nonce_state[nonce] == SENT && !is_saved_by_old_leader -> nonce_state[nonce] = RECEIVED
        :: confirm_leadership()
        :: nonce_state[nonce] == CONFIRMED -> nonce_state[nonce] = GRANTED
        :: activate_candidate()
        :: nonce_state[nonce] == GRANTED && is_candidate_running && nonce_age[nonce] < nonce_age[lease_nonce] -> lease_nonce = nonce
        :: revert_model() /* a reboot, or a lease that expires early on a fast clock */
        fi;
        nonce = 0
    }
    od
}
