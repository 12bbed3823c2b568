package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/tapseal/tapseal/test/harness"
)

// This file stands in for the little of Kubernetes that is needed to run the chart's pods as processes.

// An object has the fields that the tests read, of every kind of object that the chart renders.
type object struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string // of a ConfigMap
	Spec     struct {
		// Of a StatefulSet or a Job.
		Replicas       int
		ServiceName    string `yaml:"serviceName"`
		Ordinals       struct{ Start int }
		UpdateStrategy struct{ Type string } `yaml:"updateStrategy"`
		Claims         []object              `yaml:"volumeClaimTemplates"`
		Template       struct{ Spec podSpec }

		// Of a Service.
		ClusterIP       string `yaml:"clusterIP"`
		Selector        map[string]any
		Ports           []struct{ Port int }
		PublishNotReady bool `yaml:"publishNotReadyAddresses"`

		// Of a PodDisruptionBudget.
		MaxUnavailable int `yaml:"maxUnavailable"`
	}
}

type podSpec struct {
	Volumes []struct {
		Name      string
		ConfigMap struct{ Name string } `yaml:"configMap"`
		Secret    struct {
			Name string `yaml:"secretName"`
		}
		Claim struct {
			Name string `yaml:"claimName"`
		} `yaml:"persistentVolumeClaim"`
	}
	Containers []container
	Grace      int `yaml:"terminationGracePeriodSeconds"`
}

type container struct {
	Image string
	Args  []string
	Env   []struct {
		Name, Value string
		From        struct {
			Field struct {
				Path string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
			Secret struct{ Name, Key string } `yaml:"secretKeyRef"`
		} `yaml:"valueFrom"`
	}
	Mounts []struct {
		Name     string
		Path     string `yaml:"mountPath"`
		SubPath  string `yaml:"subPathExpr"`
		ReadOnly bool   `yaml:"readOnly"`
	} `yaml:"volumeMounts"`
	Ports []struct {
		Name   string
		Number int `yaml:"containerPort"`
	}
	Resources struct{ Requests, Limits map[string]string }
	Readiness probe `yaml:"readinessProbe"`
	Liveness  probe `yaml:"livenessProbe"`
}

type probe struct {
	Get struct{ Path, Port string } `yaml:"httpGet"`
}

// parseObjects returns the objects in Helm's output, by "Kind/name".
func parseObjects(text string) map[string]object {
	objects := map[string]object{}
	for decoder := yaml.NewDecoder(strings.NewReader(text)); ; {
		var o object
		err := decoder.Decode(&o)
		if errors.Is(err, io.EOF) {
			return objects
		}
		check(err)
		objects[o.Kind+"/"+o.Metadata.Name] = o
	}
}

// A pod is one pod of a StatefulSet or a Job.
type pod struct {
	name      string
	ip        string // a loopback address of its own
	owner     object
	namespace string // a folder, in which each Secret, ConfigMap and claim is a folder of that name
}

func (p pod) container() container { return p.owner.Spec.Template.Spec.Containers[0] }

// volume returns the folder behind one of the pod's volumes.
func (p pod) volume(name string) string {
	folder := ""
	for _, claim := range p.owner.Spec.Claims {
		if claim.Metadata.Name == name {
			folder = name + "-" + p.name
		}
	}
	for _, v := range p.owner.Spec.Template.Spec.Volumes {
		if v.Name == name {
			folder = cmp.Or(v.ConfigMap.Name, v.Secret.Name, v.Claim.Name)
		}
	}
	if folder == "" {
		return must(os.MkdirTemp(p.namespace, "empty-"))
	}
	check(os.MkdirAll(filepath.Join(p.namespace, folder), 0o755))
	return filepath.Join(p.namespace, folder)
}

// argv returns the command that runs the pod. That is the program itself, with each mount's path replaced by the
// folder behind it. But if $TAPSEAL_PODMAN_RUN is set, to "podman run" and any flags, it runs the real image.
// Gateways and replayers always run the lab's "tapseal node", for its stand-in model.
func (p pod) argv(t *testing.T) []string {
	c := p.container()
	var env, variables, paths, podmanFlags []string
	for _, v := range c.Env {
		if v.From.Field.Path == "metadata.name" {
			v.Value = p.name
		}
		env, variables = append(env, v.Name+"="+v.Value), append(variables, "$("+v.Name+")", v.Value)
		podmanFlags = append(podmanFlags, "--env="+v.Name+"="+v.Value)
	}
	// Pods share this machine's network, so the monitor must listen only at the pod's own address.
	expand := strings.NewReplacer(append(variables, "--monitor=:", "--monitor="+p.ip+":")...)
	for _, m := range c.Mounts {
		source, mode := filepath.Join(p.volume(m.Name), expand.Replace(m.SubPath)), "U" // owned by the image's user
		if m.ReadOnly {
			mode = "ro"
		}
		paths, podmanFlags = append(paths, m.Path, source), append(podmanFlags, "--volume="+source+":"+m.Path+":"+mode)
	}
	args := replaceEach(expand, c.Args)
	needsModel := slices.ContainsFunc(args, func(arg string) bool { return arg == "--replayer" || strings.Contains(arg, "gateway-") })

	if run := strings.Fields(os.Getenv("TAPSEAL_PODMAN_RUN")); len(run) > 0 && !needsModel {
		run = append(run, "--rm", "--network=host", "--read-only", "--read-only-tmpfs=false", "--cap-drop=all", "--security-opt=no-new-privileges")
		return append(append(append(run, podmanFlags...), c.Image), args...)
	}
	program, _, _ := strings.Cut(path.Base(c.Image), ":")
	mounted := strings.NewReplacer(paths...)
	argv := append([]string{"env"}, replaceEach(mounted, env)...)
	if needsModel {
		argv = append(argv, harness.Binary(t), "node")
	} else {
		argv = append(argv, harness.Program(t, program))
	}
	return append(argv, replaceEach(mounted, args)...)
}

func replaceEach(r *strings.Replacer, words []string) (replaced []string) {
	for _, word := range words {
		replaced = append(replaced, r.Replace(word))
	}
	return replaced
}

// await waits until one of the pod's probes succeeds.
func (p pod) await(t *testing.T, probe probe) {
	t.Helper()
	for _, port := range p.container().Ports {
		if port.Name == probe.Get.Port {
			harness.Eventually(t, p.name+probe.Get.Path, func() bool {
				status, _ := harness.Get(fmt.Sprintf("http://%s:%d%s", p.ip, port.Number, probe.Get.Path))
				return status == 200
			})
			return
		}
	}
	t.Fatalf("%s has no port %q", p.name, probe.Get.Port)
}
