package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"

	"outstep/test/fixtures/certificates"
	"outstep/test/fixtures/longtest"
)

// manifest has the fields of any kind of Kubernetes object that decide how its processes start.
type manifest struct {
	Metadata struct{ Name, Namespace string }
	Data     map[string]string
	Spec     struct {
		Replicas                 int
		Ordinals                 struct{ Start int }
		ServiceName              string                `yaml:"serviceName"`
		PodManagementPolicy      string                `yaml:"podManagementPolicy"`
		PublishNotReadyAddresses bool                  `yaml:"publishNotReadyAddresses"`
		UpdateStrategy           struct{ Type string } `yaml:"updateStrategy"`
		MaxUnavailable           int                   `yaml:"maxUnavailable"`
		EvictionPolicy           string                `yaml:"unhealthyPodEvictionPolicy"`
		Selector                 map[string]any
		Template                 struct {
			Spec struct{ Containers []struct{ Args []string } }
		}
	}
}

func readManifests(t *testing.T, name string) (manifests []manifest) {
	content, err := os.ReadFile(filepath.Join("../../deploy/kubernetes", name))
	require.NoError(t, err)
	for document := range strings.SplitSeq(string(content), "\n---\n") {
		var decoded manifest
		require.NoError(t, yaml.Unmarshal([]byte(document), &decoded))
		manifests = append(manifests, decoded)
	}
	return manifests
}

// Each pod is a local process. Its DNS name becomes a loopback address, and its mounts become temporary files.
func TestTheKubernetesCommandLinesFormAClusterThatSurvivesARollingUpdate(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	shared := readManifests(t, "cluster.yaml")
	configMap, service := shared[0], shared[1]
	servers, workers := readManifests(t, "servers.yaml")[0], readManifests(t, "workers.yaml")[0]
	require.Equal(t, "Parallel", servers.Spec.PodManagementPolicy)
	require.Equal(t, service.Metadata.Name, servers.Spec.ServiceName)
	require.True(t, service.Spec.PublishNotReadyAddresses)

	directory := t.TempDir()
	certFile, keyFile := certificates.WriteCertificate(t)
	tokenFile := writeFile(t, directory, "token", strings.Repeat("0123456789abcdef", 4))
	replacements := []string{
		"/etc/outstep/client/token", tokenFile, "/etc/outstep/client/ca.pem", certFile,
		"/etc/outstep/server/tls.crt", certFile, "/etc/outstep/server/tls.key", keyFile,
	}
	addresses := make([]string, servers.Spec.Replicas)
	for index := range addresses {
		addresses[index] = reserveAddress(t)
		replacements = append(replacements, fmt.Sprintf("%s-%d.%s.%s.svc:7400", servers.Metadata.Name,
			servers.Spec.Ordinals.Start+index, service.Metadata.Name, service.Metadata.Namespace), addresses[index])
	}
	startPod := func(owner manifest, index int) *process {
		text := strings.Join(owner.Spec.Template.Spec.Containers[0].Args, "\n")
		for name, value := range configMap.Data {
			text = strings.ReplaceAll(text, "$("+name+")", value)
		}
		text = strings.NewReplacer(append(replacements, "$(NODE_ID)", fmt.Sprint(owner.Spec.Ordinals.Start+index),
			"0.0.0.0:7400", addresses[index], "=/data/", fmt.Sprintf("=%s/%d/", directory, index))...).Replace(text)
		require.NotContains(t, text, ".svc")
		return startOutstep(t, strings.Split(text, "\n")...)
	}
	startClient := func(arguments ...string) *process {
		return startOutstep(t, append(arguments,
			"--servers", strings.Join(addresses, ","), "--token-file", tokenFile, "--tls-ca", certFile)...)
	}

	var pods []*process
	for index := range addresses {
		pods = append(pods, startPod(servers, index))
	}
	startPod(workers, 0)
	scenarioPath := startModel(t, respondWithChecksum).writeScenario(t, 3, buildAgentLines(5)...)
	startClient("cluster", "init").requireExit(0)
	for index, pod := range pods {
		runID := fmt.Sprint("run-", index)
		startClient("submit", scenarioPath, "--run-id", runID).requireExit(0)
		waitUntil(t, "the cluster is healthy", func() bool {
			client := startClient("cluster", "status")
			<-client.exited
			return client.command.ProcessState.Success()
		})
		pod.signalGroup(syscall.SIGTERM)
		pod.requireExit(0)
		startPod(servers, index).waitForOutput("server started")
		startClient("wait", runID).requireExit(0)
		startClient("verify", runID).requireExit(0)
	}
}

// The StatefulSet controller deletes pods without regard to a disruption budget, which only evictions respect.
func TestOnlyEvictionsWithinTheDisruptionBudgetUpdateTheKubernetesServers(t *testing.T) {
	servers, budget := readManifests(t, "servers.yaml")[0], readManifests(t, "cluster.yaml")[2]
	require.Equal(t, "OnDelete", servers.Spec.UpdateStrategy.Type)
	require.Equal(t, 1, budget.Spec.MaxUnavailable)
	require.Equal(t, servers.Spec.Selector, budget.Spec.Selector)
	require.Equal(t, "AlwaysAllow", budget.Spec.EvictionPolicy, "an update must be able to replace unready pods")
}

func TestUpdateServersFailsIfThePodsStayUnready(t *testing.T) {
	t.Parallel()
	tools := t.TempDir()
	kubectl := writeFile(t, tools, "kubectl", `#!/bin/sh
case "$*" in *statefulset*) echo 2,2,revision,3,3,, ;; esac`)
	require.NoError(t, os.Chmod(kubectl, 0o700))
	command := exec.Command("bash", "../../deploy/kubernetes/update-servers")
	command.Env = append(os.Environ(), "PATH="+tools+":"+os.Getenv("PATH"), "TIMEOUT_SECONDS=1")
	startProcess(t, command).requireExit(1, "no progress for 1 s")
}

func TestServerIDZeroIsRefusedWithTheFix(t *testing.T) {
	t.Parallel()
	peers := fmt.Sprintf("0=%s,1=%s,2=%s", reserveAddress(t), reserveAddress(t), reserveAddress(t))
	startOutstep(t, "server", "--id", "0", "--data-dir", "data", "--peers", peers).requireExit(2, "ordinals.start: 1")
}

func TestTheDockerfileUsesTheGoVersionOfTheModule(t *testing.T) {
	require.Equal(t, findInFile(t, "go.mod", `\ngo (\S+)`), findInFile(t, "Dockerfile", `FROM golang:(\S+)`))
}

// Python 3.13 and later verify certificates with the flag that -x509_strict sets.
func TestTheDocumentedCertificatesPassStrictVerification(t *testing.T) {
	t.Parallel()
	skipWithoutOpenSSL(t)
	for page, certFile := range map[string]string{"deployment.md": "server1.pem", "kubernetes.md": "server.pem"} {
		script := findInFile(t, "docs/operations/"+page, `(?s)(openssl rand.*?)\n(?:cd \.\.|\n)`) +
			"\nopenssl verify -x509_strict -purpose sslserver -CAfile ca.pem " + certFile
		command := exec.Command("sh", "-ec", script)
		command.Dir = t.TempDir()
		startProcess(t, command).requireExit(0)
	}
}

func skipWithoutOpenSSL(t *testing.T) {
	if version, _ := exec.Command("openssl", "version").Output(); !regexp.MustCompile(`^OpenSSL [3-9]`).Match(version) {
		t.Skip("OpenSSL 3 is not installed")
	}
}

// findInFile returns the first group of pattern in a file of the repository.
func findInFile(t *testing.T, path, pattern string) string {
	content, err := os.ReadFile(filepath.Join("../..", path))
	require.NoError(t, err)
	match := regexp.MustCompile(pattern).FindSubmatch(content)
	require.NotNil(t, match, "%s in %s", pattern, path)
	return string(match[1])
}
