/** Compression of model files in independent blocks, alone or as deltas against an earlier version. */
package dev.koru.transfer.codec;
