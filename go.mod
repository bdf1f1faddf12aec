module github.com/sulvane/sunreach

go 1.26
