/*
 * restart-rule.pml with a third way out of RECOVERING: a marker in volatile memory that the disk must match.
 *
 * The marker has the synced term and last entry id. Writing it is a step of its own, so a process can crash between
 * the fsync and the marker. A restart can keep or lose the marker, and can replace the disk with an older copy. As in
 * the code, the disk has the term but not the vote.
 *
 * Properties: a term has one leader, and every leader has all committed entries.
 * Bounds: N nodes, MAX_TERM, MAX_INDEX (2 at most), MAX_RESTARTS, and the bit set of CANDIDATES. Only the first
 * MARKED_NODES nodes use a marker.
 *
 * Each WITHOUT_* macro removes one rule. These macros add a fault:
 *   MEMORY_SNAPSHOT  the marker is restored with the disk: a VM snapshot with memory, or a marker that is not on tmpfs
 *   FOREIGN_WRITER   one run of the process cannot see the marker: another container or host, or the binary of 1197fe1
 * With ONE_NODE_DOWN, the last node stops at the first restart, and a later commit violates group_stays_stopped.
 */
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define RECOVERING 3

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_MAJORITY(set) (2 * COUNT(set) > N)
#define LAST_ID(n) (4 * node[n].entry_term[node[n].last_index] + node[n].last_index)
#define MATCHES(a, b, index) (node[a].entry_term[index] == node[b].entry_term[index])
#define HAS_COMMITTED(n, index) \
    (committed_term[index] == 0 || node[n].term < commit_term[index] || node[n].entry_term[index] == committed_term[index])

typedef Node {
    byte role;
    byte term;
    bool vote_spent;
    byte last_index;
    byte entry_term[3];      /* by index; 0 where there is no entry */
    byte votes;              /* set of nodes */
    byte acknowledgements[3]; /* set of nodes, by index */
    byte unseen_boots;       /* nodes that restarted during the poll and have not answered since */
    byte respondents;        /* nodes that answered the current round of the poll */
    byte minimum_last_id;
    byte recovery_leader;    /* 1 + the leader that appended an entry after this node's restart */
    byte recovery_index;
    bool has_marker;
    bool is_marker_hidden;
    byte marker_term;
    byte marker_id;
};

Node node[N];
byte damaged_nodes;
byte restart_count;
byte led_terms;
byte committed_term[3]; /* the term of the committed entry at each index */
byte commit_term[3];    /* the term in which it was committed */
hidden byte k, one_leader_per_term, leader_has_committed, commits_agree, group_stays_stopped;

#define CHECK(invariant, condition) invariant = (condition); assert(invariant)
#define IS_RESTRICTED(n) (node[n].role == RECOVERING || LAST_ID(n) < node[n].minimum_last_id)
#define SEES_MARKER(n) (node[n].has_marker && !node[n].is_marker_hidden)

#ifndef WITHOUT_MARKER_BEFORE_RESPONSE
#define IS_WRITE_FINISHED(n) (!SEES_MARKER(n) || (node[n].marker_term == node[n].term && node[n].marker_id == LAST_ID(n)))
#else
#define IS_WRITE_FINISHED(n) true
#endif

#define COUNTS_ITSELF(n, index) (IS_WRITE_FINISHED(n) || node[n].marker_id >= 4 * node[n].term + (index))
#define IS_COMMITTED(n, index) IS_MAJORITY(node[n].acknowledgements[index] & ~(COUNTS_ITSELF(n, index) -> 0 : BIT(n)))

#if defined(WITHOUT_RECOVERY_CHECK)
#define CAN_MARK(n) true
#elif defined(WITHOUT_CATCH_UP_CHECK)
#define CAN_MARK(n) (node[n].role != RECOVERING)
#else
#define CAN_MARK(n) (!IS_RESTRICTED(n))
#endif

#ifndef WITHOUT_TERM_CHECK
#define HAS_MARKER_TERM(n) (node[n].term >= node[n].marker_term)
#else
#define HAS_MARKER_TERM(n) true
#endif

#ifndef WITHOUT_ENTRY_CHECK
#define HAS_MARKER_ENTRY(n) (node[n].entry_term[node[n].marker_id % 4] == node[n].marker_id / 4)
#else
#define HAS_MARKER_ENTRY(n) true
#endif

#ifdef ONE_NODE_DOWN
#define IS_DOWN(n) (restart_count > 0 && (n) == N - 1)
byte highest_index; /* of any entry that was appended before the first restart */
#else
#define IS_DOWN(n) false
#endif

inline write_marker(n) {
    printf("node %d: marker of term %d, index %d\n", n, node[n].term, node[n].last_index);
    node[n].has_marker = true;
    node[n].marker_term = node[n].term;
    node[n].marker_id = LAST_ID(n)
}

inline delete_marker(n) {
    node[n].has_marker = false;
    node[n].marker_term = 0;
    node[n].marker_id = 0
}

inline become_follower(n) {
    node[n].role = (node[n].role == RECOVERING -> RECOVERING : FOLLOWER);
    node[n].votes = 0;
    node[n].acknowledgements[1] = 0;
    node[n].acknowledgements[2] = 0;
    for (k : 0 .. N - 1) {
        if
        :: node[k].recovery_leader == n + 1 -> node[k].recovery_leader = 0; node[k].recovery_index = 0
        :: else
        fi
    }
    skip
}

inline adopt_term(n, source) {
    if
    :: node[source].term > node[n].term -> node[n].term = node[source].term; node[n].vote_spent = false; become_follower(n)
    :: else
    fi
}

inline append_entry(n) {
    node[n].last_index++;
    node[n].entry_term[node[n].last_index] = node[n].term;
#ifdef ONE_NODE_DOWN
    highest_index = (restart_count == 0 && node[n].last_index > highest_index -> node[n].last_index : highest_index);
#endif
    node[n].acknowledgements[node[n].last_index] = BIT(n)
}

inline truncate_log(n, index) {
    node[n].last_index = index;
    node[n].entry_term[2] = (index < 2 -> 0 : node[n].entry_term[2]);
    node[n].entry_term[1] = (index < 1 -> 0 : node[n].entry_term[1])
}

inline reset_recovery(n, next_role) {
    node[n].role = next_role;
    node[n].unseen_boots = 0;
    node[n].respondents = 0;
    node[n].recovery_leader = 0;
    node[n].recovery_index = 0
}

inline start_election(n) {
    HAS(CANDIDATES, n) && node[n].role <= CANDIDATE &&
    node[n].term < MAX_TERM && LAST_ID(n) >= node[n].minimum_last_id ->
    node[n].term++;
    node[n].role = CANDIDATE;
    node[n].vote_spent = true;
    node[n].votes = BIT(n)
}

inline request_vote(n, voter) {
    node[n].role == CANDIDATE && node[voter].term <= node[n].term ->
    adopt_term(voter, n);
    if
    :: node[voter].role != RECOVERING && !node[voter].vote_spent && IS_WRITE_FINISHED(voter) &&
       LAST_ID(n) >= LAST_ID(voter) && LAST_ID(n) >= node[voter].minimum_last_id ->
        printf("node %d: votes for node %d in term %d\n", voter, n, node[n].term);
        node[voter].vote_spent = true;
        node[n].votes = node[n].votes | BIT(voter)
    :: else
    fi
}

inline become_leader(n) {
    node[n].role == CANDIDATE && IS_MAJORITY(node[n].votes) && IS_WRITE_FINISHED(n) ->
    printf("node %d: leads term %d\n", n, node[n].term);
    CHECK(one_leader_per_term, !HAS(led_terms, node[n].term));
    CHECK(leader_has_committed, HAS_COMMITTED(n, 1) && HAS_COMMITTED(n, 2));
    led_terms = led_terms | BIT(node[n].term);
    node[n].role = LEADER;
    node[n].votes = 0
}

inline replicate_entry(n, follower, index) {
    node[n].role == LEADER && node[n].last_index >= index && node[follower].term <= node[n].term &&
    MATCHES(n, follower, index - 1) ->
    adopt_term(follower, n);
    become_follower(follower);
    if
    :: !MATCHES(n, follower, index) ->
        node[follower].entry_term[index] = node[n].entry_term[index];
        truncate_log(follower, index)
    :: else
    fi;
    k = (node[follower].role == RECOVERING || !IS_WRITE_FINISHED(follower) -> 0 : BIT(follower));
    node[n].acknowledgements[index] = node[n].acknowledgements[index] | k
}

inline commit_entries(n, index) {
    IS_COMMITTED(n, index) ->
    printf("node %d: commits index %d\n", n, index);
#ifdef ONE_NODE_DOWN
    CHECK(group_stays_stopped, restart_count == 0 || index <= highest_index);
#endif
    for (k : 1 .. index) {
        if
        :: committed_term[k] == 0 -> committed_term[k] = node[n].entry_term[k]; commit_term[k] = node[n].term
        :: else -> CHECK(commits_agree, committed_term[k] == node[n].entry_term[k])
        fi
    }
    for (k : 0 .. N - 1) {
        CHECK(leader_has_committed, node[k].role != LEADER || HAS_COMMITTED(k, index))
    }
    skip
}

/* Condition 1: an entry that is appended after the restart and committed without the restarted node. */
inline append_recovery_entry(n, leader) {
    node[n].role == RECOVERING && node[leader].role == LEADER && node[leader].last_index < MAX_INDEX ->
    append_entry(leader);
    node[n].recovery_leader = leader + 1;
    node[n].recovery_index = node[leader].last_index
}

inline finish_catch_up(n, leader) {
    node[n].recovery_leader == leader + 1 && node[n].term == node[leader].term &&
    MATCHES(n, leader, node[n].recovery_index) && IS_COMMITTED(leader, node[n].recovery_index) ->
    node[n].vote_spent = true;
    node[n].minimum_last_id = 0;
    reset_recovery(n, FOLLOWER)
}

/* Condition 2: a poll of all peers. */
inline poll_peer(n, peer) {
    node[n].role == RECOVERING ->
    adopt_term(n, peer);
    node[n].minimum_last_id = (LAST_ID(peer) > node[n].minimum_last_id -> LAST_ID(peer) : node[n].minimum_last_id);
    node[n].respondents = node[n].respondents | BIT(peer);
    node[n].respondents = (HAS(node[n].unseen_boots, peer) -> 0 : node[n].respondents);
    node[n].unseen_boots = node[n].unseen_boots & ~BIT(peer)
}

inline finish_poll(n) {
    COUNT(node[n].respondents) == N - 1 ->
    node[n].vote_spent = true;
    reset_recovery(n, FOLLOWER)
}

/* The nodes are symmetric, so the first restart is that of node 0, the second that of node 0 or 1, and so on. */
inline restart_node(n) {
    restart_count < MAX_RESTARTS && n <= restart_count ->
    d_step {
        restart_count++;
        for (k : 0 .. N - 1) {
            node[k].unseen_boots = (node[k].role == RECOVERING -> node[k].unseen_boots | BIT(n) : 0);
            if
            :: node[k].role != RECOVERING && LAST_ID(k) >= node[k].minimum_last_id -> damaged_nodes = damaged_nodes & ~BIT(k)
            :: else
            fi
        }
        node[n].minimum_last_id = 0;
        node[n].vote_spent = false;
        reset_recovery(n, RECOVERING);
        become_follower(n)
    }
    do
    :: break
    :: 2 * COUNT(damaged_nodes | BIT(n)) < N && node[n].term > 0 ->
        damaged_nodes = damaged_nodes | BIT(n);
        if
        :: node[n].last_index > 0 -> k = node[n].last_index - 1; truncate_log(n, k)
        :: node[n].term > node[n].entry_term[node[n].last_index] -> node[n].term--
        fi;
#ifdef MEMORY_SNAPSHOT
        if
        :: node[n].has_marker -> printf("node %d: the marker is restored too\n", n); write_marker(n)
        :: else
        fi
#endif
    od;
    printf("node %d: restarts with term %d, index %d\n", n, node[n].term, node[n].last_index);
    node[n].is_marker_hidden = false;
    if
    :: delete_marker(n) /* a reboot, or a failed proof */
#ifdef FOREIGN_WRITER
    :: node[n].has_marker -> printf("node %d: cannot see its marker\n", n); node[n].is_marker_hidden = true
#endif
    :: node[n].has_marker && HAS_MARKER_TERM(n) && HAS_MARKER_ENTRY(n) ->
        printf("node %d: the proof succeeds\n", n);
#ifndef WITHOUT_SPENT_TERM
        node[n].vote_spent = true;
#endif
        reset_recovery(n, FOLLOWER)
    fi
}

active proctype group() {
    byte i, j;
    do
    :: atomic {
        select (i : 0 .. N - 1);
        select (j : 0 .. N - 1);
        if
        :: IS_DOWN(i) || IS_DOWN(j)
        :: i == j && !IS_DOWN(i) ->
            if
            :: d_step { i < MARKED_NODES && CAN_MARK(i) && !node[i].is_marker_hidden -> write_marker(i) }
            :: d_step { start_election(i) }
            :: d_step { become_leader(i) }
            :: d_step { node[i].role == LEADER && node[i].last_index < MAX_INDEX -> append_entry(i) }
            :: d_step { commit_entries(i, 1) }
            :: d_step { commit_entries(i, 2) }
            :: d_step { finish_poll(i) }
            :: restart_node(i)
            :: else
            fi
        :: else ->
            if
            :: d_step { request_vote(i, j) }
            :: d_step { replicate_entry(i, j, 1) }
            :: d_step { replicate_entry(i, j, 2) }
            :: d_step { append_recovery_entry(i, j) }
            :: d_step { finish_catch_up(i, j) }
            :: d_step { poll_peer(i, j) }
            :: else
            fi
        fi;
        i = 0;
        j = 0
    }
    od
}
