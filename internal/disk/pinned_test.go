package disk

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestAPinnedFolderThatIsAwayConfirmsNothingAndProvesNoLoss(t *testing.T) {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir() + "/data"
	data := Pin(Folder(dir), nil)
	inner := Pin(Folder(dir+"/inner"), data)
	must(Make(data), Make(inner))
	file, err := inner.Open("a", CreateNew)
	must(err)
	defer file.Close()

	must(os.Rename(dir, dir+".disk"), os.Mkdir(dir, 0o700))
	_, read := Load(inner, "a")
	unseen := Pin(Folder(dir+"/unseen"), data)
	for i, err := range []error{read, file.Sync(), file.SyncData(), inner.Mkdir(), unseen.Mkdir(), Replace(data, "b", nil)} {
		if !errors.Is(err, ErrAway) || Classify(err) != Unknown {
			t.Errorf("call %d on the mount point: %v", i, err)
		}
	}
	must(syscall.Rename(dir+".disk", dir), file.Sync(), unseen.Mkdir()) // The rename needs the mount point to be empty.

	must(os.RemoveAll(dir + "/inner"))
	if _, err := Load(inner, "a"); Classify(err) != Absent {
		t.Errorf("a read in a deleted folder: %v", err)
	}
	must(inner.Mkdir(), Replace(inner, "c", nil))
	if file.Sync() == nil {
		t.Error("a file in the deleted folder was synced")
	}

	must(os.RemoveAll(dir+"/inner"), os.Mkdir(dir+"/inner", 0o700), os.WriteFile(dir+"/inner/old copy", nil, 0o600))
	if err := errors.Join(inner.Mkdir(), inner.SyncNames()); !errors.Is(err, ErrSwapped) {
		t.Errorf("on a copy that has taken its place: %v", err)
	}
}
