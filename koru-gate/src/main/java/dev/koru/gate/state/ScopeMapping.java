package dev.koru.gate.state;

import dev.koru.gate.design.Layout;
import dev.koru.protocol.wire.Scope;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Converts the scope indexes of a watch to those of its {@code WatchExtension}, in which the cohorts keep theirs. */
public final class ScopeMapping {
    private final Layout previous;
    private final Layout extended;
    private final int[] newScopes;

    public ScopeMapping(Layout previous, Layout extended) {
        this.previous = previous;
        this.extended = extended;
        Map<Scope, Integer> scopeIndexes = IntStream.range(0, extended.getScopeCount())
                .boxed()
                .collect(Collectors.toMap(extended::describeScope, scope -> scope));
        newScopes = IntStream.range(0, previous.getScopeCount())
                .map(scope -> Objects.requireNonNull(scopeIndexes.get(previous.describeScope(scope))))
                .toArray();
    }

    /** Returns whether {@code extended} is the plan of {@code previous} with further cohorts. */
    public static boolean isExtension(Layout previous, Layout extended) {
        return extended.getSpec().equals(previous.getSpec())
                && extended.getCohortCount() > previous.getCohortCount()
                && extended.getPlan()
                        .getCohortsList()
                        .subList(0, previous.getCohortCount())
                        .equals(previous.getPlan().getCohortsList());
    }

    public int getNewScope(int scope) {
        return newScopes[scope];
    }

    /** Copies between two arrays of any one type that have {@code rowLength} elements for each scope. */
    public void copyScopes(Object source, Object target, int rowLength) {
        copyRows(source, target, rowLength, 0, 0);
    }

    /** Does the same for arrays that begin with the first pooled scope. */
    public void copyPooledScopes(Object source, Object target, int rowLength) {
        copyRows(source, target, rowLength, previous.getFirstPooledScope(), extended.getFirstPooledScope());
    }

    /** Does the same for arrays that have one element for each cohort. */
    public void copyCohorts(Object source, Object target) {
        System.arraycopy(source, 0, target, 0, previous.getCohortCount());
    }

    private void copyRows(Object source, Object target, int rowLength, int firstScope, int newFirstScope) {
        for (int scope = firstScope; scope < newScopes.length; scope++) {
            System.arraycopy(
                    source,
                    (scope - firstScope) * rowLength,
                    target,
                    (newScopes[scope] - newFirstScope) * rowLength,
                    rowLength);
        }
    }
}
