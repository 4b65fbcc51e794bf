/** Event history of the fleet, from which baselines and calibration are estimated. */
package dev.koru.count.history;
