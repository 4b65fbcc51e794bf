package dev.koru.api.access;

import java.util.List;

/**
 * A role that a rule of an identity provider gives to a caller.
 *
 * @param role what the caller may do
 * @param components the components in which the role applies; all if empty
 */
public record Grant(Role role, List<String> components) {}
