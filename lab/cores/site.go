package cores

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/lab/bench/llama"
	"github.com/tapseal/tapseal/lab/cluster"
)

// A Site is the operator's cores, with an engine on each and one worker on all. It also has the checkers' engine, elsewhere.
type Site struct {
	Config
	Peak   uint64 // of one core, in multiply-adds a second
	Worker uint64 // what the worker does on one, with no audit

	Formats map[string]uint64 // the peaks of other number formats

	dir            string
	engines        []server
	worker, replay server
	running        []server
	answerTime     time.Duration // the processor time that an engine takes over one request alone
}

type server struct {
	*cluster.Process
	url string
}

// Start measures the cores, and starts the servers. It moves this process off those cores for good.
func Start(ctx context.Context, config Config) (_ *Site, err error) {
	s := &Site{Config: config}
	s.dir, err = os.MkdirTemp("", "tapseal-cores-")
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	err = s.leaveCores(ctx)
	if err != nil {
		return nil, err
	}
	measured, err := output(ctx, "taskset", "-c", coreList(s.Cores), s.Binary, "idle", "measure", "--json", "--duration=10s")
	if err != nil {
		return nil, err
	}
	var rates struct {
		Peak, Worker uint64
		Formats      map[string]uint64
	}
	err = json.Unmarshal(measured, &rates)
	if err != nil {
		return nil, err
	}
	s.Peak, s.Worker, s.Formats = rates.Peak, rates.Worker, rates.Formats
	err = s.startServers(ctx)
	if err != nil {
		return nil, err
	}
	_, err = output(ctx, s.Binary, "engine", "profile", model+"="+s.replay.url, "--out="+s.profile(),
		fmt.Sprint("--token-work=", s.TokenWork), "--numbers="+s.Numbers)
	if err != nil {
		return nil, err
	}
	return s, s.timeAnswers(ctx)
}

// leaveCores binds this process, and so all that it starts, to the cores that it may use and that are not the operator's.
func (s *Site) leaveCores(ctx context.Context) error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	status, err := self.NewStatus()
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(status.CpusAllowedList, func(core uint64) bool { return slices.Contains(s.Cores, int(core)) })
	if len(others) == 0 {
		return errors.New("the audit needs cores besides the operator's")
	}
	_, err = output(ctx, "taskset", "--all-tasks", "--pid", "-c", coreList(others), fmt.Sprint(self.PID))
	return err
}

func (s *Site) startServers(ctx context.Context) error {
	commands := []string{s.Engine, fmt.Sprintf("taskset -c %s '%s' idle serve --listen 127.0.0.1:$PORT", coreList(s.Cores), s.Binary)}
	for _, core := range s.Cores[s.Reserved:] {
		commands = append(commands, fmt.Sprintf("taskset -c %d %s", core, s.Engine))
	}
	for _, command := range commands {
		process, url, err := llama.StartServer(ctx, command, s.dir)
		if err != nil {
			return err
		}
		s.running = append(s.running, server{process, url})
	}
	s.replay, s.worker, s.engines = s.running[0], s.running[1], s.running[2:]
	return nil
}

// timeAnswers sets answerTime.
func (s *Site) timeAnswers(ctx context.Context) error {
	var requests time.Duration
	engine := s.engines[0]
	c, before := newClient(engine.url, false), llama.CPUTime(engine.Process)
	for began := time.Now(); requests < 100 && time.Since(began) < 10*time.Second; requests++ {
		_, err := c.ask(ctx, time.Now())
		if err != nil {
			return err
		}
	}
	s.answerTime = (llama.CPUTime(engine.Process) - before) / requests
	return nil
}

// rate returns the requests a second that keep one engine busy for a share of the time, if it batches none.
func (s *Site) rate(busy float64) float64 { return busy / s.answerTime.Seconds() }

// Close stops the servers.
func (s *Site) Close() {
	for _, server := range s.running {
		server.Stop()
	}
	os.RemoveAll(s.dir)
}

func output(ctx context.Context, argv ...string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, argv[0], argv[1:]...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%v: %w: %s", argv, err, exit.Stderr)
	}
	return out, err
}

// watchEvery is how often a watch reads the processor times. The kernel gives them in steps of 10 ms.
const watchEvery = 10 * time.Millisecond

// A watch holds a training job on each core to its share of the time, by pausing it, and keeps the truth.
type watch struct {
	stop func()

	mu       sync.Mutex
	readings []reading
	err      error // set if a process has ended
}

// A usage is the processor time of all the training jobs, of all the engines, and of the worker.
type usage struct{ trained, served, worked time.Duration }

// A reading is the usage up to some date.
type reading struct {
	date time.Time
	usage
}

func (s *Site) startTraining(ctx context.Context, share float64) (*watch, error) {
	var jobs []*cluster.Process
	var watching sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	w := &watch{stop: func() {
		cancel()
		watching.Wait()
		for _, job := range jobs {
			job.Stop()
		}
	}}
	log := filepath.Join(s.dir, "training.log")
	for _, core := range s.Cores {
		if share == 0 {
			break
		}
		job, err := cluster.StartProcess([]string{"taskset", "-c", fmt.Sprint(core), "sh", "-c", "exec " + s.Trainer}, log)
		if err != nil {
			w.stop()
			return nil, err
		}
		jobs = append(jobs, job)
	}
	watching.Go(func() {
		for began := time.Now(); sleep.For(ctx, watchEvery); {
			r := reading{date: time.Now()}
			for _, job := range jobs {
				used, signal := llama.CPUTime(job), syscall.SIGCONT
				if used.Seconds() > share*trainingTime(r.date.Sub(began), s.Turn).Seconds() {
					signal = syscall.SIGSTOP
				}
				w.note(job.Signal(signal), log)
				r.trained += used
			}
			for _, engine := range s.engines {
				r.served += llama.CPUTime(engine.Process)
			}
			r.worked = llama.CPUTime(s.worker.Process)
			w.mu.Lock()
			w.readings = append(w.readings, r)
			w.mu.Unlock()
		}
	})
	return w, nil
}

// trainingTime returns how much of the elapsed time fell in turns of training. See [Config.Turn].
func trainingTime(elapsed, turn time.Duration) time.Duration {
	if turn <= 0 {
		return elapsed
	}
	return elapsed/(2*turn)*turn + max(elapsed%(2*turn)-turn, 0)
}

// note keeps the first error from signalling a training job.
func (w *watch) note(err error, log string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil && w.err == nil {
		w.err = fmt.Errorf("the training job has ended: %s", cluster.LogTail(log, 3))
	}
}

// busyCores returns how many cores the engines have kept busy, on average, since the watch began.
func (w *watch) busyCores() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.readings) < 2 {
		return 0
	}
	first, last := w.readings[0], w.readings[len(w.readings)-1]
	return (last.served - first.served).Seconds() / last.date.Sub(first.date).Seconds()
}

// beganBy reports whether the watch has a reading that is no later than a date.
func (w *watch) beganBy(date time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.readings) > 0 && !w.readings[0].date.After(date)
}

// between returns the usage between two dates. It errs on the high side, by using
// the readings just outside them.
func (w *watch) between(from, to time.Time) (usage, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	first := slices.IndexFunc(w.readings, func(r reading) bool { return r.date.After(from) }) - 1
	last := slices.IndexFunc(w.readings, func(r reading) bool { return r.date.After(to) })
	if first < 0 || last < 0 {
		return usage{}, errors.New("an epoch began before the training did; make the epochs longer")
	}
	a, b := w.readings[first], w.readings[last]
	return usage{b.trained - a.trained, b.served - a.served, b.worked - a.worked}, w.err
}
