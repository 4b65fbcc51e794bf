/*
 * Raft with fixed members, where a restart can replace a disk with an older copy: any lower term and any log prefix.
 *
 * Assumption: at most a minority is damaged (rolled back and not yet caught up) at a time.
 * Properties: a term has one leader, and every leader has all committed entries.
 *
 * A request and its response are one step. A delayed response is modelled by delaying the step that acts on it
 * (become_leader, commit_entries, finish_poll), so votes and acknowledgements outlive a restart of their sender.
 * Requests that outlive their sender, and membership changes, are left to the fault simulation.
 *
 * Bounds: N nodes, MAX_TERM, MAX_INDEX (2 at most), MAX_RESTARTS, and the bit set of CANDIDATES.
 * Each WITHOUT_* macro removes one part of the rule.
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
};

Node node[N];
byte damaged_nodes;
byte restart_count;
byte led_terms;
byte committed_term[3]; /* the term of the committed entry at each index */
byte commit_term[3];    /* the term in which it was committed */
hidden byte k;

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
    :: node[voter].role != RECOVERING && !node[voter].vote_spent &&
       LAST_ID(n) >= LAST_ID(voter) && LAST_ID(n) >= node[voter].minimum_last_id ->
        node[voter].vote_spent = true;
        node[n].votes = node[n].votes | BIT(voter)
    :: else
    fi
}

inline become_leader(n) {
    node[n].role == CANDIDATE && IS_MAJORITY(node[n].votes) ->
    assert(!HAS(led_terms, node[n].term));
    assert(HAS_COMMITTED(n, 1) && HAS_COMMITTED(n, 2));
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
#ifndef WITHOUT_COMMIT_BY_OTHERS
    k = (node[follower].role == RECOVERING -> 0 : BIT(follower));
#else
    k = BIT(follower);
#endif
    node[n].acknowledgements[index] = node[n].acknowledgements[index] | k
}

inline commit_entries(n, index) {
    IS_MAJORITY(node[n].acknowledgements[index]) ->
    for (k : 1 .. index) {
        if
        :: committed_term[k] == 0 -> committed_term[k] = node[n].entry_term[k]; commit_term[k] = node[n].term
        :: else -> assert(committed_term[k] == node[n].entry_term[k])
        fi
    }
    for (k : 0 .. N - 1) {
        assert(node[k].role != LEADER || HAS_COMMITTED(k, index))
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
    MATCHES(n, leader, node[n].recovery_index) && IS_MAJORITY(node[leader].acknowledgements[node[n].recovery_index]) ->
    node[n].vote_spent = true;
    node[n].minimum_last_id = 0;
    reset_recovery(n, FOLLOWER)
}

/* Condition 2: a poll of all peers. */
inline poll_peer(n, peer) {
    node[n].role == RECOVERING ->
#ifndef WITHOUT_HIGHEST_TERM
    adopt_term(n, peer);
#endif
#ifndef WITHOUT_MINIMUM_LOG
    node[n].minimum_last_id = (LAST_ID(peer) > node[n].minimum_last_id -> LAST_ID(peer) : node[n].minimum_last_id);
#endif
    node[n].respondents = node[n].respondents | BIT(peer);
#ifndef WITHOUT_REPEATED_POLL
    node[n].respondents = (HAS(node[n].unseen_boots, peer) -> 0 : node[n].respondents);
    node[n].unseen_boots = node[n].unseen_boots & ~BIT(peer)
#endif
}

inline finish_poll(n) {
#ifndef WITHOUT_ALL_PEERS
    COUNT(node[n].respondents) == N - 1 ->
#else
    IS_MAJORITY(node[n].respondents | BIT(n)) ->
#endif
#ifndef WITHOUT_SPENT_VOTE
    node[n].vote_spent = true;
#endif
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
        reset_recovery(n, RECOVERING);
        become_follower(n)
    }
    do
    :: break
    :: 2 * COUNT(damaged_nodes | BIT(n)) < N && node[n].term > 0 ->
        damaged_nodes = damaged_nodes | BIT(n);
        node[n].vote_spent = false;
        if
        :: node[n].last_index > 0 -> k = node[n].last_index - 1; truncate_log(n, k)
        :: node[n].term > node[n].entry_term[node[n].last_index] -> node[n].term--
        fi
    od
}

active proctype group() {
    byte i, j;
    do
    :: atomic {
        select (i : 0 .. N - 1);
        select (j : 0 .. N - 1);
        if
        :: i == j ->
            if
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
