/** The definitions of the metrics on which the gate judges a model. */
package dev.koru.api.metric;
