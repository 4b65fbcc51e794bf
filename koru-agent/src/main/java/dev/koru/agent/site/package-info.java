/** The site node, which holds a harmful model while its site has no uplink, and a robot's link to it. */
package dev.koru.agent.site;
