# An empty `no_proxy` excluded every host that ends with a dot

**Found by** a model reviewer, from the code.

**Symptom.** A robot with such a gateway name bypassed its proxy.

**Cause.** The empty entry became the suffix `.`.

**Fix.** Empty entries are ignored.

**Test.** `ProxySettingsTest.appliesExclusions`.
