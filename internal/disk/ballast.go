package disk

import (
	"io"
	"os"
)

// ballastFile is the name of the file that [Folder.Reserve] creates, and unlinks at once.
const ballastFile = "spare"

// Reserve takes size bytes of the folder's file system, so that no other writer can use them. Closing the
// result gives them back. They belong to a file with no name, so they are also given back if the process dies.
// A replica uses this to keep room for what it must write when it stops, even if the disk has filled meanwhile.
func (f Folder) Reserve(size int64) (io.Closer, error) {
	file, err := os.OpenFile(f.path(ballastFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = os.Remove(file.Name())
	if err == nil {
		err = allocate(int(file.Fd()), size)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
