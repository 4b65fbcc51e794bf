/** How a node finds and talks to the controllers and the partition leaders. */
package dev.koru.cluster;
