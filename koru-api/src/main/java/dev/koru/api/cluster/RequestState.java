package dev.koru.api.cluster;

/**
 * What became of a slow request, such as an upload or an export.
 *
 * @param running whether the node that answers, or else the leader, is serving it
 */
public record RequestState(boolean running) {}
