module github.com/tapseal/tapseal

go 1.26.8
