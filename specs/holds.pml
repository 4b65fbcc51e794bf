/*
 * One robot's holds on the model NEW, whose only fallback is OLD. Anyone may place a hold at any time, as a guard, an engineer
 * or a stolen site credential can. The cluster promotes, probes, rolls back, recalls, moves the robot and is restored. An
 * earlier directive can arrive at any time, one order can precede its decision, and the robot's writes are asynchronous.
 *
 * A grant is one step here; fencing.pml has its expiry. Sets of holds are bit masks. Each WITHOUT_* macro removes one rule.
 */
#define NONE 0
#define OLD 1
#define NEW 2
#define HAS(set, element) (((set) & (element)) != 0)
#define CHECK(invariant, condition) invariant = (condition); assert(invariant)

typedef Directive {
    unsigned stamp : 4;
    unsigned known_good : 2;
    bit has_candidate;
    unsigned revoked_models : 2;
    unsigned released_holds : 2
}

typedef Robot {
    unsigned highest_stamp : 4;
    unsigned known_good_slot : 2;
    unsigned spare_models : 2;
    unsigned known_revocations : 2;
    unsigned ordered_models : 2;
    unsigned holds : 2
}

Directive current, stale;
Robot robot, disk;
unsigned recorded_holds : 2;        /* saved by the controllers */
unsigned issued_orders : 2;         /* not saved yet */
bool has_lease, must_upload, has_issued_order, is_restored;

/* History variables. */
unsigned placed_holds : 2;
unsigned binding_holds : 2;         /* fsynced, and neither released nor overridden by any decision */
unsigned ended_holds : 2;
bool has_lost_old_model, has_unfenced_return;

hidden byte stays_off, avoids_known_revocations, keeps_service, return_is_fenced, hold_is_reported;

#define RUNNING (has_lease -> NEW : robot.known_good_slot)
#define FORBIDDEN (robot.known_revocations | robot.ordered_models)
#define IS_ASSIGNED (current.known_good == NEW || current.has_candidate)
#ifndef WITHOUT_SERVICE_OVERRIDE
#define IS_BLOCKED (robot.holds && robot.known_good_slot != NONE)
#else
#define IS_BLOCKED (robot.holds != 0)
#endif
#ifndef WITHOUT_GRANT_BLOCK
#define MAY_ENTER_NEW (!IS_BLOCKED && !HAS(robot.ordered_models, NEW))
#else
#define MAY_ENTER_NEW (!HAS(robot.ordered_models, NEW))
#endif
#ifndef WITHOUT_FALLBACK_CHECK
#define HAS_FALLBACK HAS(robot.spare_models & ~FORBIDDEN, OLD)
#else
#define HAS_FALLBACK (HAS(robot.spare_models, OLD) || HAS(FORBIDDEN, OLD))
#endif

inline copy_directive(target, source) {
    target.stamp = source.stamp;
    target.known_good = source.known_good;
    target.has_candidate = source.has_candidate;
    target.revoked_models = source.revoked_models;
    target.released_holds = source.released_holds
}

inline copy_robot(target, source) {
    target.highest_stamp = source.highest_stamp;
    target.known_good_slot = source.known_good_slot;
    target.spare_models = source.spare_models;
    target.known_revocations = source.known_revocations;
    target.ordered_models = source.ordered_models;
    target.holds = source.holds
}

inline swap_slots(entered) {
    robot.spare_models = (robot.spare_models | robot.known_good_slot) & ~entered;
    robot.known_good_slot = entered
}

/* ModelSlots and HoldRules.applyHolds, after every change of the robot's state. */
inline apply_rules() {
    robot.spare_models = robot.spare_models & ~FORBIDDEN;
    if
    :: HAS(FORBIDDEN, robot.known_good_slot) -> robot.known_good_slot = robot.spare_models; robot.spare_models = 0
    :: else
    fi;
    if
    :: robot.holds && robot.known_good_slot == NEW && HAS_FALLBACK -> swap_slots(OLD)
    :: else
    fi;
    has_lease = has_lease && MAY_ENTER_NEW && robot.known_good_slot == OLD
}

inline receive_directive(directive) {
    if
    :: directive.stamp >= robot.highest_stamp ->
#ifndef WITHOUT_REPEATED_UPLOAD
        must_upload = must_upload || directive.stamp > robot.highest_stamp;
#endif
        robot.highest_stamp = directive.stamp;
        robot.known_revocations = (robot.known_revocations | directive.revoked_models) & ~directive.known_good;
        has_lease = has_lease && directive.has_candidate;
#ifdef WITHOUT_RETURN_GRANT
        if
        :: HAS(robot.holds, directive.released_holds) && !HAS(robot.holds, ~directive.released_holds) &&
                directive.known_good == NEW && HAS(robot.spare_models, NEW) ->
            swap_slots(NEW);
            has_unfenced_return = HAS(current.revoked_models, NEW)
        :: else
        fi;
#endif
#ifndef WITHOUT_HOLD_ID
        robot.holds = robot.holds & ~directive.released_holds;
#else
        robot.holds = (directive.released_holds -> 0 : robot.holds);
#endif
#ifndef WITHOUT_RETENTION
        robot.holds = (HAS(robot.known_revocations, NEW) -> 0 : robot.holds);
#else
        robot.holds = (directive.known_good == NEW || directive.has_candidate -> robot.holds : 0);
#endif
        apply_rules()
    :: else
    fi
}

/* The controllers forget the holds and releases of a model that they no longer assign. */
inline save_decision() {
    current.stamp++;
    recorded_holds = (IS_ASSIGNED -> recorded_holds : 0);
    current.released_holds = (IS_ASSIGNED -> current.released_holds : 0)
}

inline end_holds(ended) {
    ended_holds = ended_holds | ended;
    binding_holds = binding_holds & ~ended
}

inline check_invariants() {
    CHECK(stays_off, !binding_holds || has_lost_old_model || RUNNING != NEW);
    /* A revoked model can be a candidate, as in a retry. */
    CHECK(avoids_known_revocations, !HAS(FORBIDDEN, robot.known_good_slot) && !HAS(robot.ordered_models, RUNNING));
    CHECK(keeps_service, robot.known_good_slot != NONE || HAS(robot.ordered_models, NEW) || MAY_ENTER_NEW);
    CHECK(return_is_fenced, !has_unfenced_return);
    CHECK(hold_is_reported, robot.highest_stamp != current.stamp || must_upload || !IS_ASSIGNED
        || (robot.holds & ~(recorded_holds | current.released_holds)) == 0);
    skip
}

active proctype system() {
    byte element;
    current.known_good = OLD;
    current.has_candidate = true;
    copy_directive(stale, current);
    robot.known_good_slot = OLD;
    copy_robot(disk, robot);
    do
    :: atomic {
        /* A hold's id, or a model. */
        select (element : 1 .. 2);
        if
        :: current.stamp < DECISIONS ->
            if
            :: !HAS(current.revoked_models, NEW) && current.known_good != NEW ->
                printf("cluster: promotes, ends a probe, or sets a baseline\n");
                current.known_good = NEW;
                current.has_candidate = false
            :: !HAS(current.revoked_models, OLD) ->
                printf("cluster: sets a probe's arm, or moves the robot to a cohort with the old model\n");
                current.known_good = OLD;
                current.has_candidate = element == NEW && !HAS(current.revoked_models, NEW)
            :: HAS(issued_orders, element) ->
                printf("cluster: saves the rollback or recall of model %d\n", element);
                issued_orders = issued_orders & ~element;
                current.revoked_models = current.revoked_models | element;
                current.known_good = (HAS(current.revoked_models, NEW) -> OLD : NEW) & ~current.revoked_models;
                current.has_candidate = false;
                end_holds((element == NEW -> 3 : 0))
            :: HAS(recorded_holds, element) ->
                printf("cluster: releases hold %d\n", element);
                recorded_holds = recorded_holds & ~element;
                current.released_holds = current.released_holds | element;
                end_holds(element)
            :: !is_restored ->
                printf("cluster: is restored, without models or holds\n");
                is_restored = true;
                current.known_good = NONE;
                current.has_candidate = false;
                current.revoked_models = 0
            :: else
            fi;
            save_decision()
        :: !has_issued_order ->
            printf("cluster: issues an order for model %d\n", element);
            has_issued_order = true;
            issued_orders = element;
            has_lost_old_model = has_lost_old_model || element == OLD
        :: copy_directive(stale, current)
        :: printf("robot: receives the current directive\n"); receive_directive(current)
        :: printf("robot: receives the directive %d\n", stale.stamp); receive_directive(stale)
        :: HAS(issued_orders, element) ->
            printf("robot: obeys the order for model %d\n", element);
            robot.ordered_models = robot.ordered_models | element;
            apply_rules()
        :: robot.highest_stamp == current.stamp && IS_ASSIGNED && MAY_ENTER_NEW && RUNNING != NEW ->
            printf("robot: is granted the new model\n");
            if
            :: current.known_good == NEW -> swap_slots(NEW)
            :: else -> has_lease = true
            fi;
            apply_rules()
        :: placed_holds == element - 1 ->
            printf("robot: places hold %d\n", element);
            placed_holds = placed_holds | element;
            robot.holds = robot.holds | element;
            must_upload = true;
            apply_rules()
        :: must_upload ->
            printf("robot: uploads its holds\n");
            must_upload = false;
            recorded_holds = (IS_ASSIGNED -> recorded_holds | robot.holds & ~current.released_holds : 0)
        :: printf("robot: fsyncs\n");
            copy_robot(disk, robot);
#ifdef WITHOUT_DURABLE_HOLD
            disk.holds = 0;
#endif
            binding_holds = binding_holds | robot.holds & ~ended_holds
        :: printf("robot: loses power\n"); copy_robot(robot, disk); has_lease = false; must_upload = true
        fi;
        d_step { check_invariants(); element = 0 }
    }
    od
}
