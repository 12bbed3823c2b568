// Package kubernetes tests the Helm chart on a real cluster, which cluster.sh starts in namespaces of its own. The test is
// a long one. It needs root, Helm, HAProxy, and $TAPSEAL_KUBERNETES, the folder that install.sh has filled.
//
// test/deploy has the chart's quick tests.
package kubernetes
