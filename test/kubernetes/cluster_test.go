package kubernetes

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// This file gets the tests a cluster, with images and disks.

var (
	tools = os.Getenv("TAPSEAL_KUBERNETES")
	work  = os.Getenv("TAPSEAL_KUBERNETES_WORK") // set only beside a cluster
)

const machines = 4

// TestMain runs the tests again, beside a cluster, if they are wanted.
func TestMain(m *testing.M) {
	if work != "" || tools == "" || !longtest.On() || os.Geteuid() != 0 {
		os.Exit(m.Run())
	}
	work := must(os.MkdirTemp("", "kube-"))
	again := exec.Command("./cluster.sh", append([]string{tools, work}, os.Args...)...)
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), "TAPSEAL_KUBERNETES_WORK="+work), os.Stdout, os.Stderr
	again.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := again.Run(); err != nil {
		check(os.RemoveAll(filepath.Join(work, "programs")))
		fmt.Printf("%v. The cluster's logs are in %s, and its pods' in m*/log there.\n", err, work)
		os.Exit(1)
	}
	check(os.RemoveAll(work))
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// try runs a command line, with further arguments that may have spaces.
func try(line string, more ...string) (string, error) {
	argv := append(strings.Fields(line), more...)
	out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput()
	return string(out), err
}

// run is try for a command that must succeed.
func run(t *testing.T, line string, more ...string) string {
	t.Helper()
	out, err := try(line, more...)
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", line, strings.Join(more, " "), err, out)
	}
	return out
}

// feed runs a command line that reads some input.
func feed(t *testing.T, line string, input []byte) {
	t.Helper()
	argv := strings.Fields(line)
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdin = bytes.NewReader(input)
	if out, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", line, err, out)
	}
}

// loadImages gives each machine the images of deploy/Containerfile, under the tag "test". Under the tag "lab", tapseald
// is the lab's "tapseal node", which has the stand-in model.
func loadImages(t *testing.T) {
	programs := filepath.Join(work, "programs")
	run(t, "env CGO_ENABLED=0 go build -o", programs+"/", "../../cmd/...", "../../core/cmd/...")
	for name, argv := range map[string][]string{
		"pause:1":          {tools + "/debian/bin/busybox", "sleep", "inf"},
		"tapseal:test":     {programs + "/tapseal"},
		"tapseal-tap:test": {programs + "/tapseal-tap"},
		"tapseald:test":    {programs + "/tapseald"},
		"tapseald:lab":     {programs + "/tapseal", "node"},
	} {
		archive := image("local.test/"+name, argv[0], argv[1:]...)
		for n := 1; n <= machines; n++ {
			feed(t, fmt.Sprintf("ctr --address %s/m%d/containerd.sock --namespace k8s.io images import -", work, n), archive)
		}
	}
}

// image returns, as "docker save" would, an image that has one program and nothing else.
func image(name, program string, args ...string) []byte {
	type object = map[string]any
	file := filepath.Base(program)
	layer := archive(map[string][]byte{file: must(os.ReadFile(program))})
	return archive(map[string][]byte{
		"layer.tar": layer,
		"config.json": must(json.Marshal(object{
			"os": "linux", "architecture": "amd64",
			"config": object{"Entrypoint": append([]string{"/" + file}, args...), "User": "65532:65532"},
			"rootfs": object{"type": "layers", "diff_ids": []string{fmt.Sprintf("sha256:%x", sha256.Sum256(layer))}},
		})),
		"manifest.json": must(json.Marshal([]object{{"Config": "config.json", "RepoTags": []string{name}, "Layers": []string{"layer.tar"}}})),
	})
}

func archive(files map[string][]byte) []byte {
	var b bytes.Buffer
	w := tar.NewWriter(&b)
	for name, data := range files {
		check(w.WriteHeader(&tar.Header{Name: name, Mode: 0o555, Size: int64(len(data))}))
		must(w.Write(data))
	}
	check(w.Close())
	return b.Bytes()
}

// makeDisks gives each machine some local disks, in a class with the name of its zone.
func makeDisks(t *testing.T) {
	var text []byte
	for n := 1; n <= machines; n++ {
		text = fmt.Appendf(text, `---
{apiVersion: storage.k8s.io/v1, kind: StorageClass, metadata: {name: z%d},
 provisioner: kubernetes.io/no-provisioner, volumeBindingMode: WaitForFirstConsumer}
`, n)
		for i := range 12 {
			name := fmt.Sprint("m", n, "-", i)
			check(os.MkdirAll(filepath.Join(work, "disks", name), 0o755))
			text = fmt.Appendf(text, `---
{apiVersion: v1, kind: PersistentVolume, metadata: {name: %s}, spec: {storageClassName: z%d, capacity: {storage: 1Ti},
 accessModes: [ReadWriteOnce], local: {path: %s/disks/%[1]s}, nodeAffinity: {required: {nodeSelectorTerms: [
  {matchExpressions: [{key: kubernetes.io/hostname, operator: In, values: [m%[2]d]}]}]}}}}
`, name, n, work)
		}
	}
	feed(t, "kubectl create -f -", text)
}
